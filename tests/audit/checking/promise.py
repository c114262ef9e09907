"""A check is a function that tells `expect` what must hold of each observation."""

import dataclasses

CHECKS = {}


def promise(number, title):
    """The numbers are those of promises.md."""

    def register(check):
        CHECKS[number] = (title, check)
        return check

    return register


@dataclasses.dataclass
class Outcome:
    number: int
    title: str
    observations: int = 0
    violations: list = dataclasses.field(default_factory=list)

    def expect(self, holds, complaint, evidence):
        self.observations += 1
        if not holds:
            self.violations.append(f"{complaint}: {str(evidence)[:700]}")
