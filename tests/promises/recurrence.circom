pragma circom 2.1.0;

// Every constraint is a product, so circom keeps each signal, and recurrence.py can calculate the witness by itself.
template Recurrence(n) {
    signal input x;
    signal input k;
    signal output out;
    signal s[n];
    var a = x;
    var b = k;
    var c = x;
    for (var i = 0; i < n; i++) {
        s[i] <== (a + 2 * b + k) * (a + (i % 3) * c + x) + (i % 2) * b + i;
        c = b;
        b = a;
        a = s[i];
    }
    out <== a * b;
}

component main { public [x] } = Recurrence(500);
