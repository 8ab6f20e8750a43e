// Enumerates changes of one field of a message, for tests of the code that reads it.
#pragma once

#include <map>
#include <string>

#include <google/protobuf/message.h>

namespace flashvec {

// Returns serialized copies of `message` by the name of their change, such as
// "queries.curves:clear". Only the last element of a repeated field is changed.
std::map<std::string, std::string> ListMutations(const google::protobuf::Message& message);

}  // namespace flashvec
