# A lost region
