# Which user is calling?

## The problem

By default the API listened on `127.0.0.1:7401`, and whoever could connect could do everything. So every user of the machine could read all payments,
move consumers and waive members. With TLS and roles, any reader could still move any other reader's consumer.

## The options

| option | |
| --- | --- |
| A Unix socket in each new configuration | Existing nodes would stay open, and every documented client address would stop working. |
| A token in a file | Every client in every language would need a change. |
| **Ask the kernel who owns the other end** (`sock_diag`, or `SO_PEERCRED`) | Addresses stay, and existing configurations are closed too. It costs one netlink exchange for each connection. |

Status and health stay open, since the HTTP port shows the same.

## Two traps

- The kernel reports a socket that its process has closed as root's. A client could send a whole request and close at once. So only an established socket with an inode counts.
- The unit's `PrivateUsers` shows every other user as `nobody`. It had to go, which took `systemd-analyze security` from within the package test's 1.5 to 1.6. `PrivateMounts` brought it to 1.4, though the other mount options already imply most of that: the sandbox is a little weaker than it was.

## Consumers

A consumer belongs to the common name that made it. We first meant to let whoever commits first adopt one that has no owner, as after a migration or a lost disk.
But an operator who puts a lost consumer back would then lock its ledger out, so only a reader that is no operator adopts.

## What is left

- While the node is down, another user can listen on its TCP port, and receive what producers submit. A Unix socket or TLS closes that. Making the socket the default would break every client that uses the default address.
- Peers remember a consumer's name, but not its owner. After a lost disk, another reader can adopt it first.
