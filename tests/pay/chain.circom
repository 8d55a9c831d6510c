pragma circom 2.1.0;

template Chain(n) {
    signal input x;
    signal output y;
    signal s[n];
    s[0] <== x * x;
    for (var i = 1; i < n; i++) s[i] <== s[i - 1] * s[i - 1] + x;
    y <== s[n - 1];
}

component main { public [x] } = Chain(200);
