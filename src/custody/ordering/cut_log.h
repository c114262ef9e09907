// The cuts that this node has found decided. Full pages are files in the replicas' folder `order`, and the
// open one is the record of that name. A cut is stored before anybody reads it, and is never replaced.
//
// A page that is missing or damaged is a gap, which a peer's page can fill: the page after it has the digest.
// Every call may come from any thread.
#pragma once

#include <mutex>

#include "order/page.h"
#include "store/archive.h"

namespace tallyrun::custody {

class CutLog {
 public:
  using Wake = std::function<void()>;

  CutLog(store::FileSystem& files, store::Archive& archive, const store::Settings& settings,
         const ledger::NetworkId& network);

  const ledger::NetworkId& network() const { return network_; }

  // Once, on the engine's thread. It returns where the rule goes on: at the last stored cut, or else at
  // `start`.
  order::Cut open(const order::Cut& start);
  void append(const order::Cut& cut);
  // It goes on with the voters' open page, which ends at a later cut.
  void skip_to(order::Page page);
  // The network has gone on without this node's cuts after that one. Nobody may read those any more.
  void disown_after(std::uint64_t number, std::string why);
  // The governors have gone on from this node's cuts after all.
  void own_again();
  bool is_astray() const { return !check(UINT64_MAX).ok(); }
  // FAILED_PRECONDITION if that cut is disowned.
  absl::Status check(std::uint64_t number) const;
  std::uint64_t last() const;
  order::Slot last_slot() const;
  order::Counts batches() const;  // of that cut
  // With nothing but that cut.
  order::Page last_as_page() const;
  // The page as it was when one of the latest cuts was its last.
  std::optional<order::Page> page_at(std::uint64_t number) const;
  // Whether one of its pages ends at that cut.
  bool has_page(std::uint64_t last) const;
  // Of that page. For an earlier cut, it is of the file that has it, if that is among the latest.
  std::optional<ledger::Digest> digest_at(std::uint64_t number) const;
  // Of the last cut that would outlast a loss of power. Nothing above it may be trimmed.
  order::Height stored(MemberId origin) const;
  std::uint64_t last_stored() const;
  bool has_unstored() const;

  // These touch the disk. The first three take turns.

  absl::Status store();
  // Removes the pages of trimmed cuts, and checks one of the others. It returns where the last gap ends.
  absl::StatusOr<std::optional<order::Milestone>> tidy();
  // FAILED_PRECONDITION: it contradicts a cut of this node, and is not taken.
  absl::Status fill_gap(const order::Page& page);
  // That cut and some after it, or none if it has yet to be stored.
  //   OUT_OF_RANGE          it is trimmed
  //   FAILED_PRECONDITION   it is disowned
  absl::StatusOr<std::vector<order::Milestone>> read(std::uint64_t number);
  // For a peer: the page at that cut, or else the file that has it. Empty if there is none.
  Slice encoded_page(std::uint64_t number) const;

  // It is called once, under a lock: if a later cut is stored, or else when readers are to try again.
  void wait(const Wake& wake, std::uint64_t after);
  void cancel(const Wake& wake);
  void wake_all();
  // For readers that have had the last cut. Empty if no cut is overdue.
  void say_why_it_waits(std::string reason);
  std::string why_it_waits() const;

 private:
  // A page's first cut, and its last.
  using Span = std::pair<const std::uint64_t, std::uint64_t>;

  struct Disowned {
    std::uint64_t after = 0;
    std::string why;
  };

  absl::StatusOr<std::vector<order::Milestone>> look_up(std::uint64_t number);
  std::optional<Span> file_with(std::uint64_t number) const;  // needs the lock
  std::string path_of(const Span& span) const;
  absl::StatusOr<order::Page> read_page(const Span& span);
  absl::Status file(const order::Page& page);
  absl::Status put(const order::Page& page);
  absl::Status remove_trimmed();
  void scrub();
  absl::StatusOr<order::Milestone> first_after(std::uint64_t number);
  std::optional<std::uint64_t> last_gap() const;
  bool is_trimmed(const order::Counts& batches) const;
  bool is_out_of_reach(const order::Counts& batches) const;

  store::FileSystem& files_;
  store::Archive& archive_;
  const std::string directory_;
  const ledger::NetworkId network_;
  std::uint64_t scrub_from_ = 0;             // a cut
  int scrub_pause_ = 0;                      // in calls
  std::optional<order::Counts> oldest_end_;  // of the first file, for the writer alone

  mutable std::mutex mutex_;
  std::map<std::uint64_t, std::uint64_t> filed_;     // their spans
  std::map<std::uint64_t, ledger::Digest> digests_;  // of the latest files, by their first cuts
  std::deque<order::Page> unfiled_;                  // the last is open
  std::deque<order::Cut> latest_;
  order::Cut stored_;
  std::optional<Disowned> disowned_;
  std::set<const Wake*> waiting_;
  std::string reason_;
};

}  // namespace tallyrun::custody
