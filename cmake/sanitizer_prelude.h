// Included before every source file of a sanitizer build. When Abseil and Protobuf detect a
// sanitizer, they change the layout of their containers and annotate their memory, and the prebuilt
// libraries do neither.
#pragma once

#include <absl/base/config.h>

#undef ABSL_HAVE_ADDRESS_SANITIZER
#undef ABSL_HAVE_THREAD_SANITIZER
