// Chooses the attributes that get value lists; see journal/access-paths.md.
#pragma once

#include <string>
#include <vector>

#include <absl/functional/function_ref.h>
#include <absl/status/status.h>

#include "flashvec/internal/build.pb.h"
#include "flashvec/internal/codec.pb.h"

namespace flashvec {

// Gives value lists to the selective attribute of `spec`, and then to other attributes of `codec`
// as far as the flash budget allows, if necessary in shared groups. They may replace some copies,
// but not the precise lists that `choose_precise_lists` adds to a codec. Returns INVALID_ARGUMENT
// if the lists of the selective attribute alone exceed the budget.
absl::Status ChooseValueLists(const pb::BuildSpec& spec,
                              absl::FunctionRef<void(pb::Codec&)> choose_precise_lists,
                              pb::Codec& codec);

// Reports that ChooseValueLists has ignored the selective attribute, as it may for written values.
void AddSelectiveAttributeWarning(const pb::BuildSpec& spec, const pb::Codec& codec,
                                  std::vector<std::string>& warnings);

}  // namespace flashvec
