# T14: a delete failed the statements that waited for a connection

**Found by.** A model testing Go functions and their calls from outside.

**How it showed.** Of 16 confirmed orders that goroutines were inserting, 12 failed at once when the function was deleted.

**Cause.** The database pool was closed as the instances were told to stop.

**Fix.** It is closed when the last of them has gone.

**Test.** `TestConfirmedOrdersArriveOnceHoweverTheirInstanceStops`.

**Cost.** Idle connections stay open until then.
