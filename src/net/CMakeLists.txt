tallyrun_library(net USES ledger multicast absl::function_ref absl::strings OpenSSL::SSL)
