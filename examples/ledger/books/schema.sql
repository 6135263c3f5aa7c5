create table accounts (
    id      bigint primary key,
    balance bigint not null
) with (fillfactor = 30); -- room on each page for a stamp and a write of every row
