// Which of a member's nodes a client calls, by what each has last said. No I/O, and no locks.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "tallyrun/v1/monitoring.pb.h"

namespace tallyrun::client {

class Choice {
 public:
  static constexpr Duration kBetweenQuestions = 1s;

  explicit Choice(const std::vector<std::string>& addresses);

  void on_answer(std::size_t index, const v1::NodeStatus& status, Instant now);
  void on_unreachable(std::size_t index, Instant now);
  bool is_worth_asking(std::size_t index, Instant now) const;

  // How long after the first questions the first call may go.
  Duration first_wait() const;
  void on_first_call() { is_in_use_ = true; }
  bool is_in_use() const { return is_in_use_; }

  // INVALID_ARGUMENT, for good, if the addresses are not one member's and it is in doubt which was meant.
  absl::StatusOr<std::size_t> chosen() const;

 private:
  enum class Fitness {
    kUnreachable,  // or another member's
    kStandingBy,
    kUnheard,
    kOutOfTouch,
    kRefusing,
    kLate,  // it was ready, and its answers may only be waiting behind a subscriber's batches
    kReady,
  };
  struct Candidate {
    std::string address;
    Fitness fitness = Fitness::kUnheard;
    Instant heard_at = kLongAgo;
    bool has_agreed = false;  // with `meant_`, at some time
  };
  struct Member {
    std::string network, name;
    std::uint32_t id = 0;
    std::size_t told_by = 0;
  };

  static Fitness fitness_of(const v1::NodeStatus& status);
  Fitness fitness_of_chosen(Instant now) const;
  void on_stranger(std::size_t index, const v1::NodeStatus& status, Instant now);
  void note(std::size_t index, Fitness fitness, Instant now);

  std::vector<Candidate> candidates_;
  std::optional<Member> meant_;
  std::size_t chosen_ = 0;
  bool is_in_use_ = false;
  absl::Status failure_;
};

}  // namespace tallyrun::client
