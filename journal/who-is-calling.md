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

## A borrowed port

While the node was down, another user could listen on its TCP port, and receive what producers submitted. A test showed it with `tallyrun submit`.

| option | |
| --- | --- |
| A Unix socket, or TLS, by default | Every client that uses the default address would break, and would then call a port that is always free. |
| The client asks who listens | It does not know the node's user, and gRPC reconnects by itself. Clients in other languages would stay open. |
| A systemd socket unit | Any caller would start a node that its operator had stopped. |
| **A process of the node's user binds the port, and does not listen** | Callers are refused as before. `SO_REUSEPORT` lets in only that user. |

That option would also let two nodes share one port by mistake, and split the clients between them. So a node sets it only if the kernel says that nobody listens there.
The holder must not set `SO_REUSEADDR`, which would let anybody in. It therefore cannot start while connections of a listener without `SO_REUSEPORT` linger, and its unit tries again.
The command is tested against another user. Its unit is only checked by `systemd-analyze`. A node that is run without the package needs the command run beside it.

## TLS without roles

With TLS and no role named, every certified client had all three. With a company's own authority, that is every service of the company. Worse, the manual says to shut a client out by taking its name out of the roles, and taking out the last name let everybody in.

| option | |
| --- | --- |
| Everybody may submit and read, but not operate | All payments would still be open, and so would the trap of the last name. |
| Refuse such a configuration | After the upgrade the node would not vote, and a reload that takes out the last name would leave that client in. |
| **A client has only the roles that list it** | The node runs, each refusal names the list, and `doctor` fails. |

`"*"` lists everybody, for certificates without a common name. `member create` has always named the roles, so only a configuration that was written by hand needs the step.
Test: `Access.WithTlsAClientHasNoRoleUnlessTheConfigurationGivesIt`.

## What is left

- Peers remember a consumer's name, but not its owner. After a lost disk, another reader can adopt it first.
