#pragma once

#include <string>

#include "storage/objects/object_store.h"
#include "util/reserved_port.h"
#include "util/testing/child_process.h"
#include "util/testing/temporary_directory.h"

namespace flashvec {

// A real S3 server on a loopback port with one empty bucket. Ready when the constructor returns.
class MinioServer {
 public:
  static constexpr const char* kBucket = "test-bucket";

  MinioServer();

  uint16_t port() const { return port_.port(); }
  const ChildProcess& process() const { return process_; }

  // The options of a store at s3://<kBucket>/<prefix>.
  ObjectStoreOptions GetStoreOptions(const std::string& prefix) const;

 private:
  std::vector<std::string> PrepareArguments() const;

  TemporaryDirectory directory_;
  ReservedPort port_;
  ChildProcess process_;
};

}  // namespace flashvec
