// A build worker: a stateless process that runs tasks for the leading controller.
#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <stop_token>
#include <string>
#include <string_view>
#include <vector>

#include <absl/status/statusor.h>

#include "build/run_task.h"
#include "rpc/security.h"
#include "storage/objects/object_store.h"

namespace flashvec {

struct WorkerOptions {
  // Shown in `status`. Default: "<host name>-<pid>".
  std::string id;
  // "host:port" of every controller.
  std::vector<std::string> controller_addresses;
  // Tasks that run at once, each on one thread and within the build's memory limit. Half as many
  // auxiliary threads run the tasks of small builds beside those of large ones.
  size_t thread_count = 1;
  // Tests replace it.
  std::function<absl::StatusOr<pb::TaskResult>(const pb::Task&, std::string_view, ObjectStore&,
                                               std::stop_token)>
      run_task = RunTask;
};

// Task outputs have no stable format, so a worker runs only the tasks of a controller of its own
// release. Returns FAILED_PRECONDITION for any other.
absl::Status CheckSameRelease(std::string_view worker_release, std::string_view controller_release);

// Talks only to the controllers and the object store, and retries without limit while they are
// unreachable. It may be killed or paused at any time.
class Worker {
 public:
  // Starts background threads and returns without waiting for a controller.
  static absl::StatusOr<std::unique_ptr<Worker>> Start(WorkerOptions options,
                                                       const Security& security,
                                                       std::shared_ptr<ObjectStore> store);

  // Cancels the running attempts and reports that, so that other workers take them over at once.
  virtual ~Worker() = default;
};

}  // namespace flashvec
