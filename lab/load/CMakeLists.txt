tallyrun_library(load USES base scenario OpenSSL::Crypto)
