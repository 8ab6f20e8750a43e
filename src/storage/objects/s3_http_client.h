#pragma once

#include "util/clock.h"

namespace flashvec {

// Ends the message of an error that must be retried, whatever its type.
inline constexpr char kGatewayErrorSuffix[] = " is incomplete or not from S3";

// Makes the AWS SDK report every 503 and 429 response as SLOW_DOWN. Arrow shows a retry strategy
// only the SDK's error type, which is otherwise lost if the service has its own error code, or if
// the error's body is longer than the requested range. Also makes it retry a listing or read whose
// response is incomplete or not from S3, sends Content-MD5 with every upload, and lifts the SDK's
// limit of 25 connections. Call it once, after initializing the SDK and before creating a client.
void InstallS3HttpClient();

// For a shutdown: from `deadline` on, every S3 request of this process fails and is not repeated.
// One in flight ends within about a second, and one that awaits a retry after its backoff.
void CancelS3RequestsAt(TimePoint deadline);
bool AreS3RequestsCancelled();

}  // namespace flashvec
