"""Answers with a draw from each generator, as lines of a name and a value."""

import os
import random
import secrets
import ssl
import tempfile
import threading
import time
import uuid
from random import getrandbits

import flask
import sitecustomize

assert sitecustomize.OWNER == "the server"

app = flask.Flask(__name__)
unseeded, seeded = random.Random(), random.Random(42)
tls = ssl.create_default_context()
first = []


def client_random():
    sent = ssl.MemoryBIO()
    try:
        tls.wrap_bio(ssl.MemoryBIO(), sent, server_hostname="example.com").do_handshake()
    except ssl.SSLWantReadError:
        return sent.read()[11:43].hex()


# A clone's folder is a copy. Nothing else tells it that it is one before this thread wakes.
def draw_first(made=os.stat("/app").st_ctime_ns):
    while os.stat("/app").st_ctime_ns == made:
        time.sleep(0.02)
    first.append(f"random {timers.random()}\nssl {ssl.RAND_bytes(16).hex()}\n")


def start_worker():
    global timers, watcher
    timers, watcher = random.Random(), threading.Thread(target=draw_first, daemon=True)
    watcher.start()


os.register_at_fork(after_in_child=start_worker)


@app.get("/healthz")
def healthz():
    return ""


@app.get("/timer")
def timer():
    watcher.join()
    return first[0]


@app.get("/draw")
def draw():
    with tempfile.NamedTemporaryFile() as file:
        values = {
            "gauss": random.gauss(0, 1), "random": random.random(), "bits": getrandbits(64), "unseeded": unseeded.random(),
            "seeded": f"{os.getpid()} {seeded.random()}",
            "sessionID": "".join(random.choices("0123456789abcdef", k=32)), "tempfile": file.name,
            "ssl": ssl.RAND_bytes(16).hex(), "tls": client_random(), "secrets": secrets.token_hex(), "uuid": uuid.uuid4(),
        }
    return "".join(f"{name} {value}\n" for name, value in values.items())


@app.get("/warm")
def warm():
    draw()
    state = random.getstate()  # as a library borrows the shared generator
    random.seed(1)
    random.setstate(state)
    return ""
