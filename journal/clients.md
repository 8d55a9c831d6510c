# Clients in Python and TypeScript

## The problem

The only Python client was an example script. It could not be installed, ignored `SHARDPROOF_CA`, and sent a whole witness again after any break. There was no TypeScript client.

## How much to generate

| option | |
|---|---|
| The whole client, from the OpenAPI document | Not built. The document cannot say the things that a tenant gets wrong: look for the leader, repeat some refusals, resume an upload, send a circuit again to a new leader. Those would still be written by hand, around 36 generated methods, of which a tenant needs eleven. |
| Nothing | The values would drift from the service with nothing to show it. |
| **The types of the values, by datamodel-code-generator and openapi-typescript** | About 300 lines of each client are written by hand. They need no HTTP library beyond the language's own. `call` reaches every other operation. |

The generated files are committed, so that `pip install` needs neither the service nor a generator. The price is that a change to an API value fails a test until `clients/generate` is run.

## A wrong guess

The first version resumed an upload by opening it again, on the guess that the same statement would find the same upload. It opens a new one, at offset 0.
The first test of resuming showed it. The clients now keep the upload's id, and the test runs through a link that breaks every connection before one witness has passed.
