pragma circom 2.1.0;

include "../../circuits/payments.circom";

// The bits of a field element as a big-endian word. The strict form allows each element only one.
template Word() {
    signal input value;
    signal output bits[256];

    signal low[254] <== Num2Bits_strict()(value);
    for (var i = 0; i < 256; i++) {
        bits[255 - i] <== i < 254 ? low[i] : 0;
    }
}

// A batch of contracts/CommittedRollup.sol. Its one public input is the low 253 bits of
// SHA-256(context ‖ oldRoot ‖ newRoot ‖ dataHash), where the context has 20 bytes.
template CommittedPayments(n) {
    var depth = 20;
    signal input context, oldRoot, newRoot, dataHash;
    signal input from[n], to[n], amount[n], signature[n][3];
    signal input sender[n][4], senderSiblings[n][depth], receiver[n][4], receiverSiblings[n][depth];
    signal output publicInput;

    Payments(n)(
        oldRoot, newRoot, dataHash, from, to, amount, signature, sender, senderSiblings, receiver, receiverSiblings
    );

    component hash = Sha256(160 + 3 * 256);
    signal contextBits[160] <== Num2Bits(160)(context);
    for (var i = 0; i < 160; i++) {
        hash.in[159 - i] <== contextBits[i];
    }
    signal words[3][256];
    var values[3] = [oldRoot, newRoot, dataHash];
    for (var k = 0; k < 3; k++) {
        words[k] <== Word()(values[k]);
        for (var i = 0; i < 256; i++) {
            hash.in[160 + 256 * k + i] <== words[k][i];
        }
    }

    component packed = Bits2Num(253);
    for (var i = 0; i < 253; i++) {
        packed.in[i] <== hash.out[255 - i];
    }
    publicInput <== packed.out;
}

component main = CommittedPayments(1);
