# A refused HTTP/2 write had status 200

Found by an independent test (a model).

**Symptom.** Of 100 concurrent deletes with a wrong token on one connection, 68 got status 200 and deleted nothing. A controller's gRPC port answered
200 to any HTTP/2 request.

**Cause.** Errors before the creation of the HTTP call were encoded for gRPC, whose HTTP status is always 200.

**Fix.** A stream records its protocol from its content type, and the one function that ends a call encodes the error for that protocol. These early
refusals have no body, which flow control could hold back. There is no cost.

**Test.** `test_no_refused_http2_request_has_status_200` in `tests/test_http.py`.
