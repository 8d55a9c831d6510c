pragma circom 2.2.0;

bus Point() {
    signal x, y[2];
}

// An input that is an array of buses, a line of log and an assertion.
template Buses() {
    input Point() points[2];
    signal output out <== points[0].x * points[1].y[1];
    log("out", out);
    points[1].x === 5;
}

component main = Buses();
