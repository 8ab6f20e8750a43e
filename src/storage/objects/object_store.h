// The shared store of build outputs and published versions: a directory or an S3 bucket.
#pragma once

#include <atomic>
#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/status.h>
#include <absl/status/statusor.h>

#include "dataset/input_file.h"

namespace flashvec {

enum class S3CredentialSource {
  // The keys in S3Options. Nothing is taken from the environment.
  kStatic,
  // The AWS SDK's default provider chain, which also renews them: environment variables, profile
  // files, web identity, and the metadata service of a container or an instance.
  kDefaultChain,
};

// Needed if the store or a build input is an s3:// URI.
struct S3Options {
  // "https://host[:port]" or "http://host[:port]".
  std::string endpoint;
  std::string region = "us-east-1";
  // Addresses a bucket as bucket.host instead of host/bucket. Off because it needs a wildcard DNS
  // name and certificate; turn it on for a service that requires it (journal/s3-access.md).
  bool use_virtual_host = false;
  S3CredentialSource credential_source = S3CredentialSource::kStatic;
  std::string access_key;
  std::string secret_key;
  // For temporary keys.
  std::string session_token;
  // A PEM bundle that signs the certificate of an https endpoint.
  std::string ca_file = "/etc/ssl/certs/ca-certificates.crt";
  // A request fails once its connection has stalled for this long.
  double timeout_seconds = 20;
  // Attempts per request, with exponential backoff, before an error is returned; see s3_retry.h.
  int max_attempts = 5;
  // S3 accepts 10,000 parts, and Arrow makes each 10 MiB.
  uint64_t max_object_bytes = uint64_t{10'000} * (10 << 20);
};

struct ObjectStoreOptions {
  // A directory, or s3://bucket[/prefix] of an existing bucket.
  std::string uri;
  S3Options s3;
  // Only for a store that is known to be new: a missing directory may be an unmounted share.
  bool create_directory = false;
};

struct ObjectInfo {
  std::string key;
  uint64_t size = 0;
};

// Streams one object. Destroying it before Commit has succeeded discards the object.
class ObjectWriter {
 public:
  virtual ~ObjectWriter() = default;

  virtual absl::Status Append(std::string_view bytes) = 0;

  // Makes the whole object visible at once. On success it survives a power loss.
  virtual absl::Status Commit() = 0;
};

// A key is a sequence of non-empty components separated by '/', none of them "." or ".."; any other
// is INVALID_ARGUMENT. A missing object is NOT_FOUND, and any other failure is UNAVAILABLE and may
// be retried. Calls block. Thread-safe.
class ObjectStore {
 public:
  static absl::StatusOr<std::shared_ptr<ObjectStore>> Open(const ObjectStoreOptions& options);
  virtual ~ObjectStore() = default;

  // The object replaces any other with its key when it is committed.
  virtual absl::StatusOr<std::unique_ptr<ObjectWriter>> Create(std::string_view key) = 0;

  // Like Write, but returns ALREADY_EXISTS instead of replacing an object, which may also be one
  // that an earlier attempt of this call has created. After UNAVAILABLE, the object may still
  // appear at any time. Some S3 services ignore the condition.
  virtual absl::Status WriteIfAbsent(std::string_view key, std::string_view bytes) = 0;

  // One request. Returns DATA_LOSS if the object ends before the range starts. If it ends inside
  // the range, the result is DATA_LOSS or, since Arrow does not report a short S3 response, is
  // padded with zeros: verify a checksum, as ReadObjectRef does.
  virtual absl::StatusOr<std::string> ReadRange(std::string_view key, uint64_t offset,
                                                uint64_t size) = 0;

  virtual absl::StatusOr<std::string> Read(std::string_view key) = 0;

  // Every object below `prefix`, which is a key or empty, sorted by key. In a directory, this
  // includes the temporary files of unfinished writes.
  virtual absl::StatusOr<std::vector<ObjectInfo>> List(std::string_view prefix) = 0;

  // The first `max_count` committed objects below the key `prefix` that sort after `after_key`.
  // Each component of the keys below `prefix` must have a fixed length. The objects survive a power
  // loss, even if their writer has crashed.
  virtual absl::StatusOr<std::vector<ObjectInfo>> ListAfter(std::string_view prefix,
                                                            std::string_view after_key,
                                                            size_t max_count) = 0;

  // Deleting a missing object succeeds.
  virtual absl::Status Delete(std::string_view key) = 0;

  // Deletes every object below the key `prefix`, in S3 with one request per 1,000 objects.
  virtual absl::Status DeleteAll(std::string_view prefix) = 0;

  // Resolves the location of a build input, an absolute path or s3://bucket/key, with this store's
  // S3 options. The input need not be inside the store. Does no I/O.
  virtual absl::StatusOr<InputFile> ResolveInput(std::string_view uri) = 0;

  // In a bucket that has or had versioning: the actions that free deleted objects, and that no
  // lifecycle rule applies to the whole store. Empty if the service or the credentials hide that.
  virtual absl::StatusOr<std::vector<std::string>> ListMissingLifecycleActions() {
    return std::vector<std::string>();
  }

  // Whether a request crosses a network.
  virtual bool is_remote() const { return false; }

  // An Append beyond this size returns RESOURCE_EXHAUSTED, and so does a Commit after it.
  virtual uint64_t max_object_bytes() const { return std::numeric_limits<uint64_t>::max(); }

  // Create, Append and Commit.
  absl::Status Write(std::string_view key, std::string_view bytes);
  // Whether the last call of Write returned an error.
  bool has_write_failed() const { return has_write_failed_; }

  // See ObjectStoreOptions::create_directory. Has no effect on a bucket.
  virtual absl::Status CreateDirectory() { return absl::OkStatus(); }

  // The object `cluster-id` names the cluster that owns the store. Reading returns 0 without it.
  virtual absl::StatusOr<uint64_t> ReadClusterId() { return 0; }
  absl::Status WriteClusterId(uint64_t cluster_id);

  // From now on, a store that `cluster_id` does not own is UNAVAILABLE: nothing is written or
  // deleted, and no object is reported missing. 0 has no effect.
  void RequireClusterId(uint64_t cluster_id);
  uint64_t required_cluster_id() const { return required_cluster_id_; }
  // Returns that error, which names the setting, also for a missing directory.
  virtual absl::Status CheckOwnership() { return absl::OkStatus(); }

 private:
  std::atomic<uint64_t> required_cluster_id_ = 0;
  std::atomic<bool> has_write_failed_ = false;
};

std::string FormatClusterId(uint64_t cluster_id);

}  // namespace flashvec
