// Protobuf refuses to parse a message in which a string field is not valid UTF-8, and file names
// and error messages can hold any bytes.
#pragma once

#include <cstddef>
#include <string>
#include <string_view>

namespace flashvec {

// gRPC percent-encodes a status message, which can triple its size, and by default refuses
// metadata above 8 KiB.
inline constexpr size_t kMaxSanitizedMessageBytes = 2048;

bool IsValidUtf8(std::string_view text);
// The size of the longest prefix of `text` that is valid UTF-8.
size_t CountValidUtf8Bytes(std::string_view text);

// Returns `text` as one line of valid UTF-8 that a terminal does not interpret. Invalid bytes and
// control characters, except those in `kept_characters`, become escapes such as "\xHH" and "\n".
std::string EscapeUnprintableBytes(std::string_view text, std::string_view kept_characters = "");

// EscapeUnprintableBytes, for at most kMaxSanitizedMessageBytes. A truncated message ends in "...".
std::string SanitizeMessage(std::string_view message, std::string_view kept_characters = "");

}  // namespace flashvec
