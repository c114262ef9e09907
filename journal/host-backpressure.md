# Backpressure from a host
