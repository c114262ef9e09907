// Tallyrun as the system under test: the shipped program, with its default settings.
#pragma once

#include "lab/client/conversations.h"
#include "lab/client/orders.h"
#include "node/layout.h"

namespace tallyrun::lab {

// What the scenario lets a site's node know. Addresses and folders are left to the caller.
node::MemberPlan member_plan(const scenario::Scenario& scenario, std::size_t site);

class TallyrunSystem final : public System {
 public:
  struct Options {
    std::filesystem::path program;
    bool relaying = true;  // without, it is the baseline that sends every byte to every peer itself
    // Given for the program of an earlier release, which then also formats its own stores.
    std::optional<ledger::FeatureLevel> feature_level;
    bool ordered = false;
    std::optional<std::filesystem::path> upgrade;  // what a node runs once it has been restarted
  };
  explicit TallyrunSystem(Options options) : options_{std::move(options)} {}

  absl::StatusOr<std::vector<Installation>> install(const scenario::Scenario& scenario,
                                                    const Grounds& grounds) override;
  // In place of install, for a node that is there already.
  absl::Status adopt(const scenario::Scenario& scenario, std::size_t site,
                     const std::filesystem::path& producer_key);
  std::string storage() const override { return storage_; }

  Opener produce(std::size_t site, Producer& producer) override;
  Opener subscribe(std::size_t site, Subscriber& subscriber) override;
  Opener observe(std::size_t site, Inquiry& inquiry) override;
  Opener certify(Auditor& auditor) override { return certifying(auditor); }
  std::string roster() const override { return roster_; }

 private:
  Orders orders_;
  Options options_;
  bool keys_are_throwaway_ = false;
  std::string storage_, roster_;
  Duration commit_period_{};
  std::map<std::size_t, ledger::SigningKey> producer_keys_;
};

}  // namespace tallyrun::lab
