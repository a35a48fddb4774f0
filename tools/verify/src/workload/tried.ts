// What differs between one trial and the next. STAMP and THROWS are put before it.

export const verify_tried = workflow({
  keys: (prefix: string) => [`${prefix}tried`],
  run(tx, prefix) {
    tx.put(`${prefix}tried`, (tx.get(`${prefix}tried`) ?? 0) + 1);
    if (THROWS) throw new Error("this code is on trial");
    return STAMP;
  },
});
