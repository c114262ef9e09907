"""Real nodes on one machine, and what is done to them. Each fault is declared in a journal."""
