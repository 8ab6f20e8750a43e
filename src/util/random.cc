#include "util/random.h"

#include <cmath>

namespace flashvec {

float Random::NextGaussian() {
  // Marsaglia's polar method.
  while (true) {
    const double x = 2 * NextUniform() - 1;
    const double y = 2 * NextUniform() - 1;
    const double squared_radius = x * x + y * y;
    if (squared_radius > 0 && squared_radius < 1) {
      return static_cast<float>(x * std::sqrt(-2 * std::log(squared_radius) / squared_radius));
    }
  }
}

}  // namespace flashvec
