# HTTP/2 tolerated protocol errors

**Found by** an independent test with h2spec. 39b53940 failed 13 of its 145 cases, and a fourteenth in some runs.

**Symptom.** The replica ignored frames of idle and closed streams and cyclic priorities. It answered requests without `:scheme`, or with fields such as `transfer-encoding`.

**Cause.** It kept nothing about a closed stream, so it could not tell a late frame of a stream that it had reset from an error. `http2.Framer` leaves the other checks to its caller.

**Fix.** A connection keeps the highest stream that it has reset, and ignores only the frames of closed streams up to that one. The other cases get the errors of RFC 9113. h2spec 2.2.1 passes all 145.

**Cost.** A pass over each request's fields. A client's error on a closed stream below that highest one is still ignored.

**Test.** `TestHTTP2Frames`, in `stream errors`, `connection errors` and `header of a closed stream`. Its `header amplification` now sends its frames on a stream that the replica has reset.
