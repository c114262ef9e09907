# Rare heartbeats
