"""Clients that load one node through its API, and write down what they see. They judge nothing."""
