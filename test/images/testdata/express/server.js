const express = require("express");
const session = require("express-session");
const { Pool } = require("pg");

const pool = new Pool();
pool.on("error", (error) => console.error("an idle connection failed:", error.message));

const app = express();
app.get("/", (request, response) => response.send("shop"));
app.get("/price", async (request, response) => {
  const { rows } = await pool.query("SELECT price FROM shows WHERE id = $1", [request.query.show]);
  response.send(`<p>price ${rows[0].price}</p>`);
});
app.get("/session", session({ secret: "test", resave: false, saveUninitialized: true }), (request, response) => response.send(request.sessionID));

pool.query("SELECT 1").then(() => app.listen(3000));
