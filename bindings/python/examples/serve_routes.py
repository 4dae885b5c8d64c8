"""Answers requests to set routes, until Ctrl-C."""

import lineside

with lineside.Publisher("interlocking") as publisher:
    for request in publisher.serve("route.north"):
        request.reply(request.payload + b" is set")
