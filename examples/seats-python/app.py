"""Sells seats from a table that takes a while to build."""

import gc
import hashlib
import os
import random
import uuid

import flask
import waitress

prices = {}
for seat in range(int(os.environ.get("SEATS", 500_000))):
    prices[f"seat-{seat}"] = 1500 + seat * 7919 % 18500

app = flask.Flask(__name__)


@app.get("/healthz")
def healthz():
    return "ok"


@app.post("/orders/<int:seat>")
def order(seat):
    cents = prices.get(f"seat-{seat}") or flask.abort(404)
    return {"order": uuid.uuid4().hex, "raffle": f"{random.getrandbits(64):x}", "seat": seat, "cents": cents}


@app.get("/checksum")
def checksum():
    if "collect" in flask.request.args:
        gc.collect()
    digest = hashlib.sha256()
    for name, cents in prices.items():
        digest.update(f"{name}={cents}\n".encode())
    return {"checksum": digest.hexdigest()}


waitress.serve(app, host="127.0.0.1", port=os.environ.get("PORT", 8080))
