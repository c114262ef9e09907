#include "clients/cpp/cut_reader.h"

#include <thread>

#include "rpc/certificates.h"
#include "rpc/convert.h"

namespace tallyrun::client {

absl::StatusOr<ledger::Cursor> cursor_after(const v1::Certificate& cut, ledger::Cursor start) {
  const absl::StatusOr<quorum::Certificate> parsed = rpc::from_message(cut);
  TALLYRUN_TRY(parsed);
  for (const auto& [origin, tip] : parsed->tips()) {
    if (tip.next_sequence <= start.of(origin).next) continue;
    // A position names the last block that has batches.
    start.positions[origin] = ledger::Position::at(tip);
  }
  return start;
}

CutReader::CutReader(Node node, v1::Certificate cut, const ledger::Cursor& start, std::string seed)
    : node_{std::move(node)}, cursor_{start} {
  *request_.mutable_cut() = std::move(cut);
  *request_.mutable_start() = rpc::to_message(start);
  request_.set_seed(std::move(seed));
}

CutReader::CutReader(Node node, v1::ReadCutRequest request)
    : node_{std::move(node)}, request_{std::move(request)} {
  for (const v1::Cursor* given : {&request_.progress().cursor(), &request_.start()}) {
    absl::StatusOr<ledger::Cursor> cursor = rpc::from_message(*given);
    failure_.Update(cursor.status());
    if (cursor.ok()) cursor_.positions.merge(cursor->positions);
  }
}

CutReader::~CutReader() {
  if (context_) context_->TryCancel();
}

absl::StatusOr<v1::ReadCutResponse> CutReader::next() {
  TALLYRUN_TRY(failure_);
  for (const Instant deadline = Instant::clock::now() + node_.timeout();; std::this_thread::sleep_for(50ms)) {
    if (!reader_) {
      finish_reconnecting(*node_.channel());
      context_ = std::make_unique<grpc::ClientContext>();
      reader_ = v1::Cuts::Stub{node_.channel()}.ReadCut(context_.get(), request());
    }
    v1::ReadCutResponse response;
    if (reader_->Read(&response)) {
      TALLYRUN_TRY(failure_ = advance(response));
      return response;
    }
    absl::Status end = ending_of(std::exchange(reader_, nullptr)->Finish());
    if (end.ok()) return response;
    if (!is_passing(end)) return end;
    if (Instant::clock::now() >= deadline) return absl::UnavailableError(end.message());
  }
}

v1::ReadCutRequest CutReader::request() const {
  v1::ReadCutRequest rest = request_;
  if (rest.has_progress()) *rest.mutable_progress()->mutable_cursor() = rpc::to_message(cursor_);
  return rest;
}

absl::Status CutReader::advance(const v1::ReadCutResponse& response) {
  for (const v1::Run& run : response.runs()) {
    TALLYRUN_TRY(rpc::advance(cursor_, run));
    request_.mutable_progress()->set_last_origin(run.origin());
  }
  return absl::OkStatus();
}

}  // namespace tallyrun::client
