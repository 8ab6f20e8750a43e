#pragma once

#include "dispatch/admission_queue.h"

namespace flashvec {

// Divides a loop of short steps, so that their sum does not block the serving thread.
class TimeSlice {
 public:
  TimeSlice(AdmissionQueue& admission, Priority priority, TimePoint deadline)
      : admission_(admission), priority_(priority), deadline_(deadline) {}

  // To be called before each step. Errors are those of AdmissionQueue::YieldToUrgentWork. The first
  // step is not timed, so a loop of one step does not read the clock.
  Task<absl::Status> YieldIfExpired() {
    if (++step_count_ == 1) co_return absl::OkStatus();
    if (Clock::now() >= end_time_) {
      CO_RETURN_IF_ERROR(co_await admission_.YieldToUrgentWork(priority_, deadline_));
    } else if (step_count_ > 2) {
      co_return absl::OkStatus();
    }
    end_time_ = Clock::now() + AdmissionQueue::kSliceTime;
    co_return absl::OkStatus();
  }

 private:
  AdmissionQueue& admission_;
  const Priority priority_;
  const TimePoint deadline_;
  size_t step_count_ = 0;
  TimePoint end_time_ = TimePoint::max();
};

}  // namespace flashvec
