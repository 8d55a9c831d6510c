pragma circom 2.1.0;

include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/sha256/sha256.circom";

// The longest message that fills so many blocks has this SHA-256, given as two big-endian halves.
template Preimage(blocks) {
    var length = 64 * blocks - 9;
    signal input digest[2], message[length];

    signal bits[length][8];
    component hash = Sha256(8 * length);
    for (var i = 0; i < length; i++) {
        bits[i] <== Num2Bits(8)(message[i]);
        for (var j = 0; j < 8; j++) {
            hash.in[8 * i + j] <== bits[i][7 - j];
        }
    }

    component halves[2];
    for (var i = 0; i < 2; i++) {
        halves[i] = Bits2Num(128);
        for (var j = 0; j < 128; j++) {
            halves[i].in[j] <== hash.out[128 * i + 127 - j];
        }
        digest[i] === halves[i].out;
    }
}
