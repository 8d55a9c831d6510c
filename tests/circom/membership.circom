pragma circom 2.1.0;

include "circomlib/circuits/poseidon.circom";
include "circomlib/circuits/switcher.circom";

// A leaf of a Poseidon Merkle tree. With --O2, linear combinations have dozens of terms.
template Membership(depth) {
    signal input leaf, siblings[depth], isRight[depth];
    signal output root;
    signal nodes[depth + 1], left[depth], right[depth];
    nodes[0] <== leaf;
    for (var i = 0; i < depth; i++) {
        isRight[i] * (isRight[i] - 1) === 0;
        (left[i], right[i]) <== Switcher()(isRight[i], nodes[i], siblings[i]);
        nodes[i + 1] <== Poseidon(2)([left[i], right[i]]);
    }
    root <== nodes[depth];
}

component main { public [leaf] } = Membership(4);
