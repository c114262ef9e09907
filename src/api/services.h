// Each adds the methods of one file of proto/. The backend and the dismissal must outlive the router.
#pragma once

#include "api/backend.h"
#include "api/dismissal.h"
#include "api/serving/router.h"

namespace tallyrun::api {

void add_submission(Router& router, Backend& backend, Dismissal& dismissal);
void add_delivery(Router& router, Backend& backend, Dismissal& dismissal);
// Their responses share the `outbox` of all readers.
void add_audit(Router& router, Backend& backend, const Budget& outbox);
void add_order(Router& router, Backend& backend, Dismissal& dismissal, const Budget& outbox);
void add_operation(Router& router, Backend& backend);
// Also gRPC's standard health service.
void add_monitoring(Router& router, Backend& backend, const std::shared_ptr<Loop>& loop);
// gRPC's standard reflection service.
void add_reflection(Router& router);

}  // namespace tallyrun::api
