// What the sampled codes of an attribute say about its value lists. Builds and queries must agree
// on the values that these lists omit.
#pragma once

#include <cstdint>
#include <map>

#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// A condition for at least this share of the rows costs little without value lists.
inline constexpr double kMinFrequentShare = 0.35;

// The share of the sampled rows that have each code, as their value or as an element of their list.
struct ValueFrequencies {
  explicit ValueFrequencies(const pb::AttributeColumn& column);

  // The mean number of entries that a row has in the value lists.
  double GetEntriesPerRow() const;

  // Value lists omit the nulls and the rows of the frequent codes. A selective attribute and a
  // version before format 5 have no such codes.
  std::map<uint64_t, double> frequent_shares;
  std::map<uint64_t, double> other_shares;
};

}  // namespace flashvec
