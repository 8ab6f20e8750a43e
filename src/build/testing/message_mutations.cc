#include "build/testing/message_mutations.h"

#include <functional>
#include <memory>
#include <vector>

#include <absl/strings/str_cat.h>
#include <google/protobuf/text_format.h>

namespace flashvec {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;
using google::protobuf::TextFormat;

// In the text format.
std::vector<std::string> ListReplacementValues(const FieldDescriptor& field) {
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT32:
    case FieldDescriptor::CPPTYPE_UINT64:
      return {"0", "1", "1000", "4000000000"};
    case FieldDescriptor::CPPTYPE_FLOAT:
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return {"nan", "-1", "1e30"};
    case FieldDescriptor::CPPTYPE_ENUM:
      return {"2", "99"};
    case FieldDescriptor::CPPTYPE_STRING:
      return {"'x'"};
    default:
      return {};
  }
}

}  // namespace

std::map<std::string, std::string> ListMutations(const Message& message) {
  std::map<std::string, std::string> mutations;
  const google::protobuf::Reflection& reflection = *message.GetReflection();
  std::vector<const FieldDescriptor*> fields;
  reflection.ListFields(message, &fields);
  for (const FieldDescriptor* field : fields) {
    const auto add_mutation = [&](const std::string& suffix,
                                  const std::function<void(Message*)>& change) {
      const std::unique_ptr<Message> copy(message.New());
      copy->CopyFrom(message);
      change(copy.get());
      mutations[absl::StrCat(field->name(), suffix)] = copy->SerializeAsString();
    };
    const bool is_repeated = field->is_repeated();
    add_mutation(":clear", [&](Message* copy) { reflection.ClearField(copy, field); });
    if (is_repeated) {
      add_mutation(":shorten", [&](Message* copy) { reflection.RemoveLast(copy, field); });
      add_mutation(":double", [&](Message* copy) {
        for (const FieldDescriptor* other : fields) {
          if (other != field) reflection.ClearField(copy, other);
        }
        copy->MergeFrom(message);
      });
    }
    for (const std::string& value : ListReplacementValues(*field)) {
      add_mutation("=" + value, [&](Message* copy) {
        if (is_repeated) reflection.RemoveLast(copy, field);
        TextFormat::ParseFieldValueFromString(value, field, copy);
      });
    }
    if (field->message_type() == nullptr || field->is_map()) continue;
    const int index = is_repeated ? reflection.FieldSize(message, field) - 1 : 0;
    for (const auto& [name, bytes] :
         ListMutations(is_repeated ? reflection.GetRepeatedMessage(message, field, index)
                                   : reflection.GetMessage(message, field))) {
      add_mutation("." + name, [&](Message* copy) {
        (is_repeated ? reflection.MutableRepeatedMessage(copy, field, index)
                     : reflection.MutableMessage(copy, field))
            ->ParseFromString(bytes);
      });
    }
  }
  return mutations;
}

}  // namespace flashvec
