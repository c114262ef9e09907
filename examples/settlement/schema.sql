-- One member's books. All but the outbox are the same at every member that has settled the same cut.

CREATE TABLE balances (member integer PRIMARY KEY, amount bigint NOT NULL CHECK (amount >= 0));
-- Every payment of every member. One that is sent again finds its row here, and does nothing.
CREATE TABLE payments (
    payer integer, id bigint, payee integer NOT NULL, amount bigint NOT NULL, is_refused boolean NOT NULL,
    PRIMARY KEY (payer, id)
);
CREATE TABLE settled (cut bigint NOT NULL, digest bytea NOT NULL);
INSERT INTO settled VALUES (0, '');

-- The hash of the books after every hundredth cut, and what each member has said that it was.
CREATE TABLE hashes (cut bigint PRIMARY KEY, hash text NOT NULL);
CREATE TABLE claims (member integer, cut bigint, hash text NOT NULL, PRIMARY KEY (member, cut));
CREATE VIEW disputes AS SELECT member, cut FROM claims JOIN hashes USING (cut) WHERE claims.hash <> hashes.hash;

-- The bank adds a line here, in the transaction that calls for the payment: 'pay PAYEE AMOUNT'.
-- It leaves in the transaction that settles it.
CREATE TABLE outbox (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, line text NOT NULL);
