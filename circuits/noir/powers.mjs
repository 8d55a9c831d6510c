// Writes powers of a known secret in the form that Barretenberg's --crs_path takes, for timing it without a network.
//
//   node circuits/noir/powers.mjs COUNT OUT
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { curves } from "snarkjs";

const [count, out] = process.argv.slice(2);
const curve = await curves.getCurveFromName("bn128");
const { Fr, G1, G2 } = curve;
const secret = Fr.exp(Fr.e(5), 1000);
const powers = await G1.batchApplyKey(new Uint8Array(Buffer.alloc(64 * count, G1.toAffine(G1.g))), Fr.one, secret);
writeFileSync(join(out, "bn254_g1.dat"), await G1.batchLEMtoU(powers));
const coordinates = G2.toObject(G2.toAffine(G2.timesFr(G2.g, secret))).flat().slice(0, 4);
writeFileSync(join(out, "bn254_g2.dat"), coordinates.map((it) => it.toString(16).padStart(64, "0")).join(""), "hex");
await curve.terminate();
