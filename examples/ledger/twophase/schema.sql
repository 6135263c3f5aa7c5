-- Each server has this table. An attempt has committed if and only if its home server has a row that says so.
-- Such a row may be deleted once no server has its attempt prepared, and nobody will ask for its work again.
-- Keep the few rows of attempts that were given up: each is all that stops a paused process from committing its home's part.
create table decisions (
    attempt   text primary key,
    work      text, -- null if the attempt was given up
    committed boolean not null generated always as (work is not null) stored,
    constraint work_is_done_once unique (work)
);
