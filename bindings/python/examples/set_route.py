"""Asks for route R17 to be set, and says what came of it. `serve_routes.py` will answer."""

import lineside

with lineside.Caller() as caller:
    match caller.request("route.north", b"R17", timeout=2):
        case lineside.Reply(payload):
            print(payload.decode())
        case lineside.NotDelivered(reason):
            print("nothing was done:", reason)
        case lineside.Unknown():
            print("look at the route before you try again")
