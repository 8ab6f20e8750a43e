// Parses JSON through simdjson, and recognizes the values that can be vectors.
#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include <simdjson.h>

namespace flashvec {

// Also accepts what ReplaceNonFiniteNumbers rewrites. `text` must be followed by the padding that
// simdjson requires. The result is valid until `parser` is used again.
simdjson::simdjson_result<simdjson::dom::element> ParseJson(simdjson::dom::parser& parser,
                                                            std::string_view text);

// Returns the text of a number that ParseJson has rewritten.
std::optional<std::string_view> GetRewrittenNumber(simdjson::dom::element element);

// Also returns the nearest value of a rewritten number.
std::optional<double> GetNumber(simdjson::dom::element element);

// One finite number suffices, so that an invalid component is reported as such.
bool ContainsNumbers(simdjson::dom::element element);

// {"type": 1, "values": [...]}, or {"type": 0, "size": n, "indices": [...], "values": [...]}.
bool IsSparkVector(simdjson::dom::element element);

// Returns 0 unless `element` is a list of numbers or a Spark ML vector.
size_t GetVectorDimension(simdjson::dom::element element);

}  // namespace flashvec
