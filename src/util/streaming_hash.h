#pragma once

#include <xxhash.h>

#include <cstdint>
#include <memory>
#include <string_view>

namespace flashvec {

// Computes HashBytes, with seed 0, of the concatenation of the appended bytes.
class StreamingHash {
 public:
  StreamingHash() { XXH3_64bits_reset(state_.get()); }

  void Append(std::string_view bytes) {
    XXH3_64bits_update(state_.get(), bytes.data(), bytes.size());
  }
  uint64_t GetHash() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

}  // namespace flashvec
