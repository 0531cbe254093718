"""Sells at a price that it loads as it starts, and again every hour."""
import http.server
import os
import threading
import time
import urllib.request


def load():
    global price
    price = urllib.request.urlopen(os.environ["HOST"]).read()


def reload():
    while True:
        time.sleep(3600)
        try:
            load()
        except OSError:
            pass


class Shop(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("Content-Length", str(len(price)))
        self.end_headers()
        self.wfile.write(price)


load()
threading.Thread(target=reload, daemon=True).start()
http.server.HTTPServer(("127.0.0.1", 8080), Shop).serve_forever()
