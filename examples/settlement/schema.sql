-- One member's books. All but the outbox and its owner are the same at every member that has settled the same cut.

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
-- It leaves in the transaction that settles it or, if the books began with a snapshot that has its payment, at once.
-- An id is the time in microseconds, and two digits of a count. A count alone would go back with a backup, or with a
-- replica that is promoted, and every member would take new payments for repeats.
CREATE SEQUENCE lines_added;
CREATE TABLE outbox (
    id bigint PRIMARY KEY
        DEFAULT (extract(epoch FROM clock_timestamp()) * 1000000)::bigint * 100 + nextval('lines_added') % 100,
    line text NOT NULL
);
-- The member that pays those lines. A snapshot of another member's books comes with that member's.
CREATE TABLE outbox_owner (member integer NOT NULL, is_the_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_the_only_row));
