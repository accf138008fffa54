# A canceled download closed the HTTP/2 connection of other endpoints

**Found by** a reading of the code in an independent test.

**Symptom.** With two endpoints that are paths of one host, the cancellation of the slower download failed the faster one with "use of closed network connection".

**Cause.** The Go client closes the connection of a canceled download if that was its endpoint's only request. Connections belong to a host and port.

**Fix.** It counts the open requests by host and port. TypeScript and the mobile platforms' transports close no connection.

**Cost.** On a shared host, the bytes that are already sent for the canceled download still take the downlink.

**Test.** `TestCanceledHTTP2DownloadSparesAnotherEndpointOfItsHost`.
