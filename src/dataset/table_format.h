// Recognizes the directories of table formats. Only a table's log says which of its data files and
// rows are current, so reading the files themselves brings deleted and replaced rows back.
#pragma once

#include <absl/status/status.h>

#include "dataset/input_listing.h"

namespace flashvec {

// Returns INVALID_ARGUMENT if a selected file is at any depth below the root of a Delta Lake,
// Iceberg, Hudi, Paimon or transactional Hive table, or of a Spark streaming sink.
absl::Status CheckNotInTable(const InputListing& listing);

}  // namespace flashvec
