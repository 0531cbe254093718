CREATE TABLE orders (
    number  bigint GENERATED ALWAYS AS IDENTITY (START 1001) PRIMARY KEY,
    key     text NOT NULL UNIQUE, -- the client's Idempotency-Key
    buyer   text NOT NULL,
    seats   text NOT NULL,        -- sorted, and joined by commas
    cents   integer NOT NULL,
    made_at timestamptz NOT NULL DEFAULT now()
);

CREATE TABLE seats (
    id      text GENERATED ALWAYS AS (rank || place::text) STORED PRIMARY KEY,
    rank    text NOT NULL, -- the row's letter
    place   integer NOT NULL,
    cents   integer NOT NULL,
    sold_to bigint REFERENCES orders
);

-- Twelve rows, which widen and get cheaper away from the stage.
INSERT INTO seats (rank, place, cents)
SELECT chr(64 + r), place, CASE WHEN r <= 3 THEN 9500 WHEN r <= 8 THEN 6500 ELSE 3900 END
FROM generate_series(1, 12) AS r, generate_series(1, least(16 + 2 * r, 26)) AS place;
