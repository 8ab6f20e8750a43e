#include "rpc/request_encoding.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format.h>

#include "util/status_macros.h"

namespace flashvec {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormat;
using google::protobuf::internal::WireFormatLite;

// A nested message or a string takes 2 bytes when serialized and up to 100 when parsed. The largest
// valid filter has under 10,000 such elements.
constexpr size_t kMaxElementCount = 32768;
// A longer string expands less than fivefold, and is not counted.
constexpr uint32_t kMaxCountedStringBytes = 8;
constexpr int kMaxDepth = 32;

absl::Status CreateMalformedError(const Descriptor& type) {
  return absl::InvalidArgumentError(absl::StrCat("the request is not a valid ", type.full_name()));
}

absl::Status CheckFields(const Descriptor& type, std::string_view bytes, int depth,
                         size_t& element_count) {
  if (depth > kMaxDepth) return CreateMalformedError(type);
  const auto size = static_cast<int>(bytes.size());
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               size);
  while (input.CurrentPosition() < size) {
    const uint32_t tag = input.ReadTag();
    const int number = WireFormatLite::GetTagFieldNumber(tag);
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    const bool has_length = wire_type == WireFormatLite::WIRETYPE_LENGTH_DELIMITED;
    uint32_t length = 0;
    const bool is_complete =
        has_length ? input.ReadVarint32(&length) && input.Skip(static_cast<int>(length))
                   : WireFormatLite::SkipField(&input, tag);
    if (!is_complete || number == 0 || wire_type == WireFormatLite::WIRETYPE_START_GROUP) {
      return CreateMalformedError(type);
    }
    const FieldDescriptor* field = type.FindFieldByNumber(number);
    if (field == nullptr) {
      if (!type.IsReservedNumber(number)) {
        return absl::UnimplementedError(absl::StrCat("this server does not know field ", number,
                                                     " of ", type.full_name(),
                                                     "; upgrade it to the release of the client"));
      }
      ++element_count;
    } else if (wire_type != WireFormat::WireTypeForFieldType(field->type())) {
      // The parser would treat it as an unknown field.
      if (!has_length || !field->is_packable()) return CreateMalformedError(type);
    } else if (field->message_type() != nullptr) {
      RETURN_IF_ERROR(CheckFields(*field->message_type(),
                                  bytes.substr(input.CurrentPosition() - length, length), depth + 1,
                                  element_count));
      ++element_count;
    } else if (has_length && length <= kMaxCountedStringBytes) {
      ++element_count;
    }
    if (element_count > kMaxElementCount) {
      return absl::InvalidArgumentError(
          absl::StrCat("a ", type.full_name(), " exceeds the request's limit of ", kMaxElementCount,
                       " nested messages and strings"));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckRequestEncoding(const Descriptor& type, std::string_view bytes) {
  size_t element_count = 0;
  return CheckFields(type, bytes, /*depth=*/0, element_count);
}

absl::Status ParseCheckedRequest(std::string_view bytes, google::protobuf::Message& request) {
  const Descriptor& type = *request.GetDescriptor();
  RETURN_IF_ERROR(CheckRequestEncoding(type, bytes));
  return request.ParseFromString(bytes) ? absl::OkStatus() : CreateMalformedError(type);
}

}  // namespace flashvec
