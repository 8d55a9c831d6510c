pragma circom 2.1.0;

// `spin` only makes a witness slow, so that the leader gives lots to workers.
template Slow(n) {
    signal input x;
    signal input spin;
    signal output y;
    signal s[n];
    var waste = 3;
    for (var j = 0; j < spin; j++) waste = waste * waste + j;
    signal unused <-- waste;
    s[0] <== x * x;
    for (var i = 1; i < n; i++) s[i] <== s[i - 1] * s[i - 1] + x;
    y <== s[n - 1];
}

component main { public [x] } = Slow(200);
