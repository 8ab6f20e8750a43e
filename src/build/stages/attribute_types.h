// The types that the attributes of an input have apart from their values.
#pragma once

#include <map>
#include <string>

#include <absl/status/statusor.h>

#include "flashvec/internal/build.pb.h"
#include "index/attributes/attribute_tuple.h"
#include "storage/objects/object_store.h"

namespace flashvec {

// By attribute name.
using AttributeTypes = std::map<std::string, KeyType>;

// Empty if there is no served version, or if it has expired.
absl::StatusOr<AttributeTypes> ReadServedAttributeTypes(const pb::BuildSpec& spec,
                                                        ObjectStore& store);

// Those of --attribute-types, and otherwise those of the served version.
absl::StatusOr<AttributeTypes> ReadExpectedAttributeTypes(const pb::BuildSpec& spec,
                                                          ObjectStore& store);

}  // namespace flashvec
