# Three more cut answers passed for whole

**How it showed.** A proxy padded its chunk sizes with zeros, and the connection broke after such a zero: Python returned the part that had come. Rust and TypeScript did the same with
an answer whose `Transfer-Encoding` was not `chunked`. And all three took the first digits of a number, in an answer with no length, for the number.

**Found by.** An independent review found the first, and the author the others, while checking all three clients for it.

**Cause.** `http.client` parses a line that has no end. The others took any transfer coding for framing. Whatever parsed as JSON counted as whole.

**Fix.** Python reads headers and chunk sizes only as whole lines. Only `chunked` frames an answer. One with no frame counts only if it is a whole object or array.

**Test.** The first three cases of `crates/service/cli/tests/clients/faults.rs`, for all three clients.
