# HTTP errors quoted the request, and a CRLF started one

fasthttp's parse errors quote its buffer, and the refusal held them. That revealed the headers that a proxy had added. The review found it for headers; trailers had the same fault,
as a 503. The library's switch for this is private to its own server and client, and some errors ignore it. So the refusal is now a fixed text.

A CRLF after a body counted as the first byte of the next request, so the client later got a 400 or a timeout that it had not asked for. Up to 8 bytes of line ends are now
skipped while the connection stays idle. The bound keeps an endless run of them from holding a worker of the event loop.

Both are cases of `TestHTTP`.
