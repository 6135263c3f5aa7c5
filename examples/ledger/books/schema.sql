create table accounts (
    id      bigint primary key,
    balance bigint not null
) with (fillfactor = 30); -- room on each page for a stamp and a write of every row

-- The settlements that may have prepared locks, and their rows. Only the treasury's server uses it.
create table undecided (
    name text primary key,
    last bigint not null
);
