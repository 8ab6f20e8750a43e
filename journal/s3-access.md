# S3 throttling and other S3 services

## Throttling

S3 answers 503 while a prefix scales. A request had five attempts within a second, and each failed
task counted toward its limit of eight and toward its worker's quarantine. A minute in which 70% of
requests were refused failed a build.

Now a throttled request is repeated, with jitter and a backoff of at most 3.2 s, for about 100 s. That
is as long as a stalled request could already block its caller, so it needs no setting. An attempt that
fails even then counts against nobody, and a stage fails after an hour without a finished task.

The difficulty was to recognize throttling, because Arrow shows a retry strategy no HTTP status.

| Criterion | Result against a mock server |
| --- | --- |
| The SDK's error types for throttling | Misses `HEAD` responses and codes such as `SlowDownRead` and `TooManyRequests`, which are `UNKNOWN` |
| Every retriable error but a network error | Misses the same codes, which the SDK calls final. Also misses ranges shorter than the error's body: it is written into the caller's buffer, and becomes "Failed to flush response stream" |
| An HTTP client for the SDK that marks 503 and 429 | Recognizes all of them. Adopted |

A build of 1,000 vectors on four workers, through a proxy in front of MinIO, one run each:

| Proxy | Requests refused | Failed attempts | Result |
| --- | --- | --- | --- |
| Refuses 70% for 60 s | 433 of 762 | 0 | Published after 61 s |
| Accepts 10 requests/s | 541 of 793 | 0 | Published after 25 s |

The proxy cannot forward the chunked uploads of the earlier code, so there is no comparable run of that.

## Other services

None of this was tested against AWS, GCS, OSS or COS, only against MinIO behind a proxy that refuses
what those services are reported to refuse.

- **`aws-chunked`.** The SDK uses it to append a CRC to uploads. Arrow has no option for that, so the
  process sets `AWS_REQUEST_CHECKSUM_CALCULATION=when_required` unless the variable is set. Index data
  has its own checksums.
- **`Content-MD5`.** Arrow's bulk delete cannot send it. One request for each object would multiply the
  requests by 1,000, so that one operation calls the SDK directly.
- **Virtual-host addressing** is off by default, because a private server usually has neither a wildcard
  name nor a wildcard certificate.
- **The default credential chain** is a setting and no fallback, so a missing key never makes a process
  use the machine's role. The tests cover its environment and profile providers, and no metadata service.
