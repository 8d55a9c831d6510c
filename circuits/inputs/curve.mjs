import { buildBabyjub } from "circomlibjs";
import { times } from "./draws.mjs";

export const main = (size) => `{ public [total] } = SumOfMultiples(${size})`;

export async function* inputs(size, draws) {
  const curve = await buildBabyjub();
  const integers = (point) => point.map((coordinate) => curve.F.toObject(coordinate));
  for (;;) {
    const points = times(size, () => curve.mulPointEscalar(curve.Base8, draws.integer(250)));
    const scalars = times(size, () => draws.integer(250));
    const multiples = points.map((point, i) => curve.mulPointEscalar(point, scalars[i]));
    const total = multiples.reduce((sum, point) => curve.addPoint(sum, point));
    yield { total: integers(total), points: points.map(integers), scalars };
  }
}
