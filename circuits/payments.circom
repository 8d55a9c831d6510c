pragma circom 2.1.0;

include "circomlib/circuits/bitify.circom";
include "circomlib/circuits/eddsaposeidon.circom";
include "circomlib/circuits/poseidon.circom";
include "circomlib/circuits/sha256/sha256.circom";
include "circomlib/circuits/switcher.circom";

template MerkleRoot(depth) {
    signal input leaf, path[depth], siblings[depth];
    signal output root;

    signal nodes[depth + 1], left[depth], right[depth];
    nodes[0] <== leaf;
    for (var i = 0; i < depth; i++) {
        (left[i], right[i]) <== Switcher()(path[i], nodes[i], siblings[i]);
        nodes[i + 1] <== Poseidon(2)([left[i], right[i]]);
    }
    root <== nodes[depth];
}

// An account is its key's x and y, its balance and its nonce. A balance stays within 64 bits.
template UpdateAccount(depth) {
    signal input oldRoot, path[depth], siblings[depth], account[4], balance, nonce;
    signal output newRoot;

    signal found <== MerkleRoot(depth)(Poseidon(4)(account), path, siblings);
    found === oldRoot;
    _ <== Num2Bits(64)(balance);
    signal leaf <== Poseidon(4)([account[0], account[1], balance, nonce]);
    newRoot <== MerkleRoot(depth)(leaf, path, siblings);
}

// Its data is what the chain needs to rebuild the tree: 3, 3 and 6 bytes, each big-endian.
template Payment(depth) {
    signal input oldRoot, from, to, amount, signature[3];
    signal input sender[4], senderSiblings[depth], receiver[4], receiverSiblings[depth];
    signal output newRoot, data[96];

    signal message <== Poseidon(4)([from, to, amount, sender[3]]);
    EdDSAPoseidonVerifier()(
        enabled <== 1, Ax <== sender[0], Ay <== sender[1],
        R8x <== signature[0], R8y <== signature[1], S <== signature[2], M <== message
    );

    signal fromBits[depth] <== Num2Bits(depth)(from);
    signal toBits[depth] <== Num2Bits(depth)(to);
    signal amountBits[48] <== Num2Bits(48)(amount);
    signal debited <== UpdateAccount(depth)(
        oldRoot, fromBits, senderSiblings, sender, sender[2] - amount, sender[3] + 1
    );
    newRoot <== UpdateAccount(depth)(
        debited, toBits, receiverSiblings, receiver, receiver[2] + amount, receiver[3]
    );

    for (var i = 0; i < 24; i++) {
        if (i < depth) {
            data[23 - i] <== fromBits[i];
            data[47 - i] <== toBits[i];
        } else {
            data[23 - i] <== 0;
            data[47 - i] <== 0;
        }
    }
    for (var i = 0; i < 48; i++) {
        data[95 - i] <== amountBits[i];
    }
}

// A rollup's batch: n signed payments among 2^20 accounts take the state from oldRoot to newRoot.
// dataHash is the low 253 bits of the SHA-256 of the payments' data.
template Payments(n) {
    var depth = 20;
    signal input oldRoot, newRoot, dataHash;
    signal input from[n], to[n], amount[n], signature[n][3];
    signal input sender[n][4], senderSiblings[n][depth], receiver[n][4], receiverSiblings[n][depth];

    signal roots[n + 1], data[n][96];
    component hash = Sha256(96 * n);
    roots[0] <== oldRoot;
    for (var i = 0; i < n; i++) {
        (roots[i + 1], data[i]) <== Payment(depth)(
            roots[i], from[i], to[i], amount[i], signature[i],
            sender[i], senderSiblings[i], receiver[i], receiverSiblings[i]
        );
        for (var j = 0; j < 96; j++) {
            hash.in[96 * i + j] <== data[i][j];
        }
    }
    newRoot === roots[n];

    component packed = Bits2Num(253);
    for (var i = 0; i < 253; i++) {
        packed.in[i] <== hash.out[255 - i];
    }
    dataHash === packed.out;
}
