# The HTTP front end

## Problem

Callers without a gRPC stack, and probes, need HTTP. It must have the tokens, TLS, limits and admission control of
the other protocols, and must not be much slower at k = 2,000.

| Option | Assessment |
| --- | --- |
| cpp-httplib, which served the metrics | It blocks a thread for each connection, or needs the whole request before it checks the token. Every limit would exist twice. Not measured |
| A gateway process in front of gRPC | Another process to deploy, and a queue that admission control cannot see. Not measured |
| An incremental parser on the connections of the native transport | Chosen: Boost.Beast for HTTP/1.1, and the nghttp2 session of gRPC for HTTP/2, which curl and Go select through ALPN |

The first bytes select the protocol, so all three ports are alike, and a node no longer has a separate metrics server.

## JSON

Protobuf's own converter knows neither the filter syntax nor matrices, attribute columns and negative ids. So requests are
parsed with simdjson and stored by reflection, and responses are written by reflection with `std::to_chars`. A further
method is one line in `serve/frontend/http_api.cc`. A body above 256 KiB and a response above 64 KiB are converted on a thread
pool, because a write of 64 MiB would stop a serving thread for many timeouts.

Ids are strings in responses, as in protobuf's mapping. Numbers would be rounded by JavaScript and by Go's default decoding.

## Measurements

`benchmarks.time_http`: 500 queries with k = 2,000, one at a time, on 50,000 tower vectors of 64 dimensions, without TLS. The
node and the Python client, which parses neither response, each had one core. **The other cores were overloaded**, which
explains the spread of the three alternating runs.

| | gRPC | HTTP/1.1 |
| --- | --- | --- |
| Latency, ms | 0.84, 1.11, 1.76 | 1.20, 2.00, 1.02 |
| The node's CPU, ms | 0.41, 0.49, 0.77 | 0.77, 1.27, 0.64 |
| Response, bytes | 24,016 | 36,611 |

Large calls, in three alternating runs on the same overloaded machine:

| | Python client | HTTP/1.1 |
| --- | --- | --- |
| Upsert of 10,000 rows, or 13.5 MB of JSON, ms | 114, 185, 116 | 443, 319, 376 |
| Get of 5,000 rows, or 3.7 MB of JSON, ms | 76, 115, 75 | 125, 199, 272 |

## What failed

- After an early error, the HTTP/2 session reset the stream to stop the upload, as it does for gRPC. curl 7.88 then sometimes
  discarded the response. The rest of such a body is now read and dropped.
- Requiring `Content-Type: application/json` against requests from web pages would refuse a plain `curl -d`. Browsers
  send `Origin` with every POST, so that header requires a token instead.
