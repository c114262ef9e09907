// Reads from one cut to the next, in the order that every member gets, across restarts of the node.
#pragma once

#include "clients/cpp/node.h"

namespace tallyrun::client {

// Where a reader stands that began at `start` and has read all of this cut. It checks no signature.
absl::StatusOr<ledger::Cursor> cursor_after(const v1::Certificate& cut, ledger::Cursor start = {});

class CutReader {
 public:
  // `start` is where the cut before has ended. The `seed` may be the cut's height: see cuts.proto.
  CutReader(Node node, v1::Certificate cut, const ledger::Cursor& start = {}, std::string seed = {});
  // Goes on as another reader would have, given its `request`.
  CutReader(Node node, v1::ReadCutRequest request);
  ~CutReader();

  // The next runs, in order; none at the end. An error is one that cuts.proto lists. UNAVAILABLE means that
  // nothing came for the node's whole timeout: call again to go on.
  absl::StatusOr<v1::ReadCutResponse> next();
  // The position after all that `next` has returned. At the end, it is the next cut's `start`.
  const ledger::Cursor& cursor() const { return cursor_; }
  // For the rest: what to store with the batches' effects, if a cut is too large for one transaction.
  v1::ReadCutRequest request() const;

 private:
  absl::Status advance(const v1::ReadCutResponse& response);

  Node node_;
  v1::ReadCutRequest request_;
  ledger::Cursor cursor_;
  absl::Status failure_;
  std::unique_ptr<grpc::ClientContext> context_;
  std::unique_ptr<grpc::ClientReader<v1::ReadCutResponse>> reader_;
};

}  // namespace tallyrun::client
