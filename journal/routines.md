# Routines: tapes for functions

**Problem.** circom-ecdsa gained nothing from [a tape](the-tape.md#hints-are-interpreted). Nearly all its time is one function, which inverts by 500 long divisions. That has too many branches to be traced in its place, so it was interpreted, no quicker than by Wasmtime.

**Chosen.** Such a function is traced once, on a machine that has only the constants and its arguments, into a *routine*. Every call with the same known arguments, addresses and depth shares it, and routines call each other.
A routine runs in all lanes, and its guards count only for those that called. A hint's isolation was already what this needs, so one piece of code sets up both.

| ms of CPU a witness, on a busy machine | WebAssembly | interpreted | routines: IFMA; AVX2; one by one | the trace |
|---|---:|---:|---|---:|
| a doubling and an addition | 470 | 430 to 520 | 9; 21; 27 | 170 |
| `ECDSAPrivToPub` | 8,100 | no tape | 145; 320; 490 | 1,400 |
| `ECDSAVerifyNoPubkeyCheck`, one input | 138,000 | not run | 8,800 one by one | 19,000 |

Routines run both arms of every branch, so they can lose. If a tape with routines gains less than eight times, it is traced again without them, and the better one is kept.

## The fuel

A tape may serve a lane only if the WebAssembly would have had the fuel. Its bound takes both arms, and each operand in its dearest form, and is nine times the truth here. With routines, both large circuits still got no tape, since they use an eighth of the limit or more.

| option | why not, or why |
|---|---|
| Follow which elements are short | circom changes the form of its constants in place, so even a counter can be in Montgomery's form. |
| Tighter constants | By reading circom's code, they would gain a factor of two at most. |
| **Four times the fuel for each value** | No witness changes. An endless loop in a large circuit lasts four times as long, and is still evicted or cancelled as before. |

## Older versions of circom

Modules of 2.0.8 and 2.1.0 got no tape. They give out a value by converting it in place and copying its long part, with a function that the tracer did not know. With that, circomlib's `Sha256(1024)` gains 120 times from either.
2.0.6 has other imports and builds its messages in another way. It still gets none.

## A tape that leaves its inputs

**A wrong guess** was that it should be dropped once it leaves half of them. Sixteen lanes of `payments` cost half of one witness in the WebAssembly, so dropping it wrongly loses thirty times, and dropping it rightly gains 3%.
So a tape has an account instead. It rests while it has wasted more than a sixteenth of the WebAssembly's time, and a quick one never does. Commands keep the account beside the tape.

## Checked, and left

Beyond CI's draws, 50 circuits whose functions were made hints, with 60 inputs each, and 4,000 changed modules with a routine gave no other witness on any kernel. Nor did the circuits above.

zk-email's RSA stays at 17 times. Its long division begins with a loop that depends on the modulus, so it is interpreted. A routine could bet that the loop is not entered, if the lanes that lose went to the interpreter.
