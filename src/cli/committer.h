// Commits a named consumer's cursor beside its reading. A commit takes a second or two, and a reader that
// waited for each would fall behind for good. Standard output is synced before each commit.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "clients/cpp/node.h"

namespace tallyrun::cli {

class Committer {
 public:
  Committer(client::Node node, std::string consumer, bool only_these_streams);

  // After either, it soon commits the cursor as it then is, and tries until the node confirms it.
  void add_unread_streams(const ledger::Cursor& start);
  void advance(MemberId origin, const ledger::Position& position);
  // Waits until the last cursor is confirmed, or one more attempt has failed.
  absl::Status finish();

 private:
  void keep_committing(const std::stop_token& stop);
  absl::Status commit(const ledger::Cursor& cursor);
  void warn(const absl::Status& trouble);

  const client::Node node_;
  const std::string consumer_;
  const bool only_these_streams_;
  absl::StatusCode warned_of_ = absl::StatusCode::kOk;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  ledger::Cursor cursor_;
  bool is_due_ = false;
  absl::Status outcome_;  // of the last attempt
  std::jthread thread_;
};

}  // namespace tallyrun::cli
