pragma circom 2.1.0;

include "circomlib/circuits/poseidon.circom";

// head is the end of a chain that hashes in n items, one at a time.
template HashChain(n) {
    signal input head, items[n];

    signal links[n + 1];
    links[0] <== 0;
    for (var i = 0; i < n; i++) {
        links[i + 1] <== Poseidon(2)([links[i], items[i]]);
    }
    head === links[n];
}
