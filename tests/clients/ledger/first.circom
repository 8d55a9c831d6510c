// A ledger whose root moves on by a hundred squarings.
pragma circom 2.1.0;

template Ledger() {
    signal input oldRoot;
    signal input newRoot;
    signal input data;
    signal roots[101];
    roots[0] <== oldRoot;
    for (var i = 0; i < 100; i++) {
        roots[i + 1] <== roots[i] * roots[i] + data;
    }
    newRoot === roots[100];
}

component main { public [oldRoot, newRoot] } = Ledger();
