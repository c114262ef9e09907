#include "lab/run/yardstick.h"

#include <sodium.h>

#include <barrier>
#include <numeric>
#include <thread>

#include "base/check.h"
#include "lab/run/proc.h"
#include "ledger/keys.h"

namespace tallyrun::lab {
namespace {

constexpr Duration kTrial = 400ms;
constexpr std::size_t kBytesEach = 32 << 20;  // beyond a core's share of any cache

// How often a second all cores together take the step that `prepare()` gives each.
template <typename Prepare>
double steps_per_second(Prepare prepare) {
  std::vector<double> rates(CPU_COUNT(&allowed_cores()));
  std::barrier ready{std::ssize(rates)};
  std::vector<std::jthread> threads;
  for (double& rate : rates) {
    threads.emplace_back([&] {
      auto step = prepare();
      ready.arrive_and_wait();
      const Instant began = Instant::clock::now();
      double steps = 0;
      for (; Instant::clock::now() < began + kTrial; ++steps) step();
      rate = steps / to_seconds(Instant::clock::now() - began);
    });
  }
  threads.clear();
  return std::reduce(rates.begin(), rates.end());
}

}  // namespace

void measure_machine(Yardstick& yardstick) {
  const ledger::SigningKey key = ledger::SigningKey::generate();
  yardstick.signature_checks_per_s = steps_per_second([&] {
    return [signer = key.public_key(), signature = key.sign({})] {
      const ledger::Digest digest{};  // by the library alone, which is the same in every commit
      TALLYRUN_CHECK(
          crypto_sign_verify_detached(signature.data(), digest.data(), digest.size(), signer.data()) == 0);
    };
  });
  yardstick.memory_copy_gb_s = kBytesEach / 1e9 * steps_per_second([] {
                                 return [from = Bytes(kBytesEach, 1), to = Bytes(kBytesEach, 2)]() mutable {
                                   std::ranges::copy(from, to.begin());
                                   std::swap(from, to);
                                 };
                               });
}

}  // namespace tallyrun::lab
