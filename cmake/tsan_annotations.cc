// Linked into every TSan executable. The prebuilt gRPC passes calls between its threads through
// absl::Mutex and lock-free queues, which TSan cannot see. These definitions take precedence over
// the libraries', forward to them, and report the ordering.
#include <dlfcn.h>
#include <sanitizer/tsan_interface.h>

#include <absl/synchronization/mutex.h>
#include <grpc/grpc.h>

namespace {

// Starting an operation happens before its completion, which reaches its thread through a mutex.
char started_operations;

// Returns the library's definition of the function that calls this.
template <typename Function>
[[gnu::noinline]] Function* FindOriginal() {
  Dl_info caller;
  dladdr(__builtin_return_address(0), &caller);
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, caller.dli_sname));
}

}  // namespace

void absl::Mutex::lock() {
  static auto* const original = FindOriginal<void(Mutex*)>();
  original(this);
  __tsan_acquire(this);
  __tsan_acquire(&started_operations);
}

void absl::Mutex::unlock() {
  static auto* const original = FindOriginal<void(Mutex*)>();
  __tsan_release(this);
  original(this);
}

grpc_call_error grpc_call_start_batch(grpc_call* call, const grpc_op* operations,
                                      size_t operation_count, void* tag, void* reserved) {
  static auto* const original = FindOriginal<decltype(grpc_call_start_batch)>();
  __tsan_release(&started_operations);
  return original(call, operations, operation_count, tag, reserved);
}
