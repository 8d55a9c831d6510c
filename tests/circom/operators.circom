pragma circom 2.1.0;

function all(a, b) {
    return [
        a + b, a - b, a * b, b == 0 ? 0 : a \ b, b == 0 ? 0 : a % b, b == 0 ? 0 : a / b,
        a << b, a >> b, a & b, a == b, a < b, a ** b
    ];
}

// Every operator on every pair of values. A product is held in Montgomery's form, and a result may be short.
template Operators(n) {
    signal input in[n];
    signal output out[n][n][3][12];
    for (var i = 0; i < n; i++) {
        for (var j = 0; j < n; j++) {
            out[i][j][0] <-- all(in[i], in[j]);
            out[i][j][1] <-- all(in[i] * -1 * -1, in[j] + 0);
            out[i][j][2] <-- all(in[i] + 2 ** 40 - 2 ** 40, in[j] + 2 ** 40 - 2 ** 40);
        }
    }
}

component main = Operators(18);
