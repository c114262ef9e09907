tallyrun_library(load USES history OpenSSL::Crypto)
