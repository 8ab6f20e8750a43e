// The preconditions that the clustering steps have on the messages of other partitions.
#pragma once

#include <cstddef>
#include <span>

#include <google/protobuf/message.h>

#include "flashvec/internal/clustering.pb.h"
#include "index/clustering/copy_chooser.h"

namespace flashvec {

// Whether the fields of `message` agree with each other and with `dimension`. Ignores nested
// messages, and accepts a type outside clustering.proto. The functions below require this of their
// arguments, and of the messages nested in them.
bool IsConsistentClusteringMessage(const google::protobuf::Message& message, int dimension);

// For the samples of SearchSamples.
bool HasFiniteValues(const pb::QuantizedRows& rows);

// For DivideQueries and SelectQueries.
bool IsSubsetOfQueries(const pb::QuerySubset& subset, const pb::TrainingQueries& queries);

// For RouteQueries.
bool HasQueries(const pb::TrainingQueries& queries, const pb::QueryMeasurements& measurements);

// For FindNeighbors, RunTrial and ProposeListEntries.
bool HaveRoutesOfOneLength(const ReceivedQueries& queries);

// Whether `model` is that of `partition`, and has the lists of `state`.
bool IsModelOfState(const pb::ListModel& model, uint32_t partition, const pb::ListState& state);

// Whether `model` has all lists or rows that the second argument refers to.
bool HasLists(const pb::ListModel& model, std::span<const pb::CopyDemand> demands);
bool HasLists(const pb::ListModel& model, const pb::RoutingShifts& shifts);
bool HasRows(const pb::ListModel& model, const pb::RowSubset& rows);

}  // namespace flashvec
